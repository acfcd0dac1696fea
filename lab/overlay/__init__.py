"""The namespace lab on separate machines, joined by VXLAN (docs/overlay-lab.md)."""
