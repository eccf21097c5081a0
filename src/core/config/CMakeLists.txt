# toml++ is used header-only, in toml.cc alone, so that the worker library needs no copy of it at run time.
tenure_component(cluster tenure_protocol)
