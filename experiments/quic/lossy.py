#!/usr/bin/env python3
"""Runs a command behind a slow, lossy path:  unshare -rn lossy.py ROUND_TRIP_MS LOSS COMMAND...

Packets sent to 10.9.0.2 come back from it, half a round trip later, unless they are lost. So the kernel's
own TCP and a real QUIC stack see real loss. Swapping the two addresses leaves every checksum valid.
With OUTAGE=FROM,TO in the environment, every packet between those seconds is lost.
"""
import collections, fcntl, os, random, select, struct, subprocess, sys, time

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000

delay, loss, command = float(sys.argv[1]) / 2000, float(sys.argv[2]), sys.argv[3:]
tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", b"lossy", IFF_TUN | IFF_NO_PI))
for step in ("link set lo up", "address add 10.9.0.1/24 dev lossy", "link set lossy up txqueuelen 10000"):
    subprocess.run(["ip", *step.split()], check=True)

outage = [time.monotonic() + float(second) for second in os.environ.get("OUTAGE", "0,0").split(",")]
child = subprocess.Popen(command)
in_flight, draws = collections.deque(), random.Random(1)
while child.poll() is None:
    wait = max(0, in_flight[0][0] - time.monotonic()) if in_flight else 0.1
    if select.select([tun], [], [], wait)[0]:
        packet = os.read(tun, 2000)
        if packet[0] >> 4 == 4 and draws.random() >= loss and not outage[0] < time.monotonic() < outage[1]:
            in_flight.append((time.monotonic() + delay, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
    while in_flight and in_flight[0][0] <= time.monotonic():
        os.write(tun, in_flight.popleft()[1])
sys.exit(child.returncode)
