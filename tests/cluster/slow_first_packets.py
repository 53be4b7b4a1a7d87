"""Imitates a network that sets up a path between two hosts on first use, and drops it after half a minute of quiet."""


def rules_for_slow_first_packets(peers, seconds):
    """The contents of an nftables table. It loses what a peer sends in the first few `seconds`, drawn for each path.

    Where both hosts have these rules, the answer is then lost for as long again.
    """
    sets = [f"set {name} {{ type ipv4_addr; flags dynamic, timeout; size 65535; }}" for name in ["opening", "in_use"]]
    draws = [f"ip saddr != @in_use numgen random mod {len(seconds) - i} == 0 "
             f"add @opening {{ ip saddr timeout {one}s }} add @in_use {{ ip saddr timeout 30s }}"
             for i, one in enumerate(seconds)]
    return "\n".join([*sets, "chain first_packets {", "type filter hook input priority 0",
                      "ip protocol != { tcp, udp } accept", f"ip saddr != {{ {', '.join(peers)} }} accept", *draws,
                      "update @in_use { ip saddr timeout 30s }", "ip saddr @opening drop", "}"])
