# A new routed prefix got no probe

A router with a reverse path check dropped the packets from a new prefix until it had the route, and they counted as delivered. The prefix now stays a rejected source, which is
counted, until a probe to it has returned or 1 s has passed. Holding the packets instead would delay the bundle's calls. The part that an earlier prefix covered is accepted throughout.
