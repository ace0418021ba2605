# The doors of queues
