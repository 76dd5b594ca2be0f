# Signed playback URLs

## Problem

A private stream must play in unmodified players from one URL. That URL is followed by redirects,
`Link` headers, relative playlist URIs, content steering and moves, and players drop the query of a
playlist when they resolve its segments (operator report 12).

## Options

| Option | Result |
|---|---|
| Check only the entry, and trust the viewer token afterwards | No change to any service. But an HLS path token is accepted after its expiry, because players never renew it, so one session URL would work forever and for anyone |
| Put an access expiry into the viewer token | Sound, but it changes the token format and every place that signs one |
| A path prefix, with a wrapper that rewrites `Location`, `Link` and playlists | No change to the services, but it has to parse their responses |
| **Services copy an opaque value, and one guard in front of them verifies it** | Chosen. About five lines each in delivery, HLS and the client |

In an HLS session the value is part of the token's path element, since players keep only the path.
The guard is a second `ServeMux` with the same patterns, so an escaped or upper-case name cannot be
read one way by the guard and another by the route. Without `private-streams` it is not installed,
and public clusters pay nothing.

## Choices

- The secret is not the cluster secret. A web application signs URLs, and must not be able to join the cluster.
- Privacy is a setting and not a flag in etcd, so it holds while etcd is down and servers need no
  watch. The price: a node that lacks the setting serves the stream. [Cluster privacy](cluster-privacy.md) later removed that price.
- Playback stops at the expiry. Letting admitted viewers stay would make session URLs permanent again.
- It is off by default, because a public stream's URL is then just its name.
