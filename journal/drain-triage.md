# A drain that missed a tenant, and the expiry of an interrupted fork

**Seeds 7679 and 5507, `drained_node_has_tenant`.** A node restarted while both copies of a deleted tenant's manifest
were missing. It had no files of the tenant, so it detached it from its stream and forgot it. After the manifest was
put back, it still named that stream, and a drain did not see the tenant. A failover would have missed it too.

The inspection now fails and is retried, so the tenant stays attached, and a drain repeats it first. That also covers a
store error at startup. Two other options were rejected without measurement: reading every manifest in each drain
leaves the failover wrong, and keeping every attached tenant would keep interrupted creations for ever. A tenant in its
first ownership epoch with no commit and no object, whose node has no files of it, is still forgotten.

**Seed 24995, `early_expiry`.** The rule was wrong. A fork was interrupted at 16 s, recovery marked it deleted at 48 s,
and it expired 90 s later, which is its retention. The rule knew only requested deletions. It now counts an unanswered
creation as one, if the tenant was never seen live.
