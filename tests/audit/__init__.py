"""A black-box check of the promises, which shares no client or judge with the lab."""
