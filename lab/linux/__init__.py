"""Labs of real Linux hosts in network namespaces."""
