# A starved node stands by
