"""The filter and the server on real drivers, in emulated guests. `make test-drivers` runs them."""
