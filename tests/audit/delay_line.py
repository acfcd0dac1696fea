"""Usage: python3 -m audit.delay_line ROUND_TRIP_TIME_S CLIENT_DESCRIPTOR ROUTER_DESCRIPTOR

Relays packets between two inherited TUN devices. It prints a line when ready, and exits at the end of stdin.
As a thread of the test, it would wait for the interpreter's lock during each of the test's vfork() calls.
"""

import gc
import sys

from support.packet_relay import TunRelay

if __name__ == "__main__":
    gc.disable()  # a collection delays every packet
    with TunRelay([int(argument) for argument in sys.argv[2:]], float(sys.argv[1])):
        print("ready", flush=True)
        sys.stdin.read()
