# Reads by key
