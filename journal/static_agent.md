# A static agent

## Problem

The agent needed Debian's shared libraries, and most site routers run OpenWrt or another BusyBox system.

## Options

| Option | Verdict |
|---|---|
| Static glibc with Debian's cross compilers and archives | Chosen: 7.2 MB for x86-64, 6.4 MB for arm64 and 3.8 MB for armv7. It needs only Debian's packages, so the same `make` works everywhere. |
| musl | Not built. Debian has no C++ library for it, so libstdc++, OpenSSL and Abseil would have to be compiled too. |
| A package from OpenWrt's SDK | Not built, because the SDK was not available for testing. It would share OpenSSL with the system, and add MIPS. |

Debian has no static fmt, spdlog or toml++, so the build uses their header-only forms, and it compiles libmnl's four files from
Debian's source package. x86-64 uses OpenSSL instead of intel-ipsec-mb, like the other two.

## What was checked

- The linker warns that `getaddrinfo` needs glibc's shared libraries. Since glibc 2.34 the `files` and `dns` sources are built in,
  and the test resolves a name by DNS in a root that has no library.
- armv7 is the first 32-bit target. `-Wconversion` found 20 narrowings from 64 bits: indexes into bounded buffers, and hashes.
  Two `timespec` initializers did not compile. glibc has no static PIE for it, so that program's code is not randomized.
- qemu-user runs the unit tests, but the agent needs TUN, netlink and a real network stack, so it is tested in full virtual machines.
