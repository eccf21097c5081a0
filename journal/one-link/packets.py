"""Sorts the packets of `strace -xx -s 4000 -e sendto` by the requests in them."""
import collections, re, struct, sys
DATA = int(sys.argv[1]) << 30
kinds = collections.Counter()
for line in sys.stdin:
    found = re.search(r'sendto\(\d+, "((?:\\x..)+)"', line)
    if not found: continue
    rest, names = bytes.fromhex(found[1].replace("\\x", "")), set()
    while len(rest) >= 8:
        size, op = struct.unpack("<IB", rest[:5])
        address, length = struct.unpack("<QQ", rest[8:24]) if len(rest) >= 24 and size else (DATA, 0)
        name = {1: "load", 2: "store", 3: "cas"}.get(op, f"op{op}")
        if op == 3: name += "" if size != 24 else "1"
        elif address < DATA: name = "DATA-" + name
        else: name += f"({length}x{size//24})" if op == 1 else f"({length})"
        names.add(name); rest = rest[8 + size:]
    kinds[" ".join(sorted(names))] += 1
base = sum(n for k, n in kinds.items() if (sys.argv[2] if len(sys.argv) > 2 else "DATA-store") in k) or 1
print("packets", sum(kinds.values()), "base", base)
for k, n in kinds.most_common(22): print(f"{n / base:.3f} {k}")
