"""A second implementation of docs/cookie-format.md, and the test vectors that it generates."""
