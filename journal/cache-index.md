# The cache's index in shared memory
