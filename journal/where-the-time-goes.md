# Where the time goes

**The question.** At the brief's full size, where does a publish spend its time, how far is that from what these machines allow, and why are the slowest publishes slow?
One machine has neither the network nor the stolen time, and twelve seldom have two bad machines at once. Twelve machines rehearse the scripts, and then 120 answer it.
