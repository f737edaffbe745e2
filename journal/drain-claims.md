# A failover claim that reached a drained node

**Seeds 800 and 14249, `drained_node_has_tenant`.** A missing manifest was the first guess, and it was wrong. In both
traces a failover began just before the drain, while another node was unreachable, and the claim committed about a
second after the drain had returned. Placement waits for all its probes, so its answer can be that old.

Creations, imports and moves checked the draining flag on the receiving node. Claims did not. The inspection now does,
which also covers a claim that a request with an outdated route starts. The failover then tries another node.

Refusing every claim was rejected: a draining node may have the only copy of a tenant whose backup is damaged.
