package layout

// The kinds of objects. docs/internals/format.md names the variable parts of their keys.
var (
	Segment            = &Kind{"segment", "tenants/*/segments/*", "BBLK", Immutable, CopyData, DeleteUnreferenced | DeleteWithTenant, nil}
	Snapshot           = &Kind{"snapshot", "tenants/*/snapshots/*/*", "BBLK", Immutable, CopyData, DeleteUnreferenced | DeleteWithTenant, nil}
	Archive            = &Kind{"archive", "tenants/*/manifest-archives/*", "BBMA", Immutable, CopyData, DeleteUnreferenced | DeleteWithTenant, nil}
	Pack               = &Kind{"pack", "streams/*/*/packs/*", "BBPK", Immutable, CopyData, DeleteCompacted | DeleteLeftover, nil}
	StreamSegment      = &Kind{"segment", "streams/*/*/segments/*/*", "BBLK", Immutable, CopyData, DeleteCompacted | DeleteLeftover, nil}
	Manifest           = &Kind{"manifest", "tenants/*/manifest", "BBMF", Register, CopyRecords, DeleteNever, nil}
	StreamIndex        = &Kind{"stream_index", "streams/*/*/index", "BBIX", Register, CopyRecords, DeleteNever, nil}
	TimeRecord         = &Kind{"time_record", "time-records/*", "BBTR", Register, CopyRecords, DeleteWithTenant, nil}
	TimeFallback       = &Kind{"time_fallback", "time-witnesses/*", "BBTR", Register, CopyRecords, DeleteWithTenant, nil}
	TimeWitness        = &Kind{"time_witness", "time-witnesses/*", "BBTR", Replaceable, CopyEvidence, DeleteWithTenant, nil}
	FallbackBound      = &Kind{"version_bound", "change-witnesses/*.bound", "BBVB", Replaceable, CopyEvidence, DeleteNever, nil}
	VersionBound       = &Kind{"version_bound", "manifest-bounds/*/*", "BBVB", Replaceable, CopyEvidence, DeleteWithTenant, nil}
	ManifestWitness    = &Kind{"manifest_witness", "change-witnesses/*", "BBRG", Replaceable, CopyEvidence, DeleteNever, nil}
	OwnershipMarker    = &Kind{"ownership_marker", "ownerships/*/*", "BBRG", Immutable, CopyEvidence, DeleteWithTenant, nil}
	AbandonmentMarker  = &Kind{"stream_marker", "streams/*/*/abandoned", "BBIX", Immutable, CopyEvidence, DeleteNever, nil}
	CollectionMarker   = &Kind{"stream_marker", "streams/*/*/collected", "BBIX", Replaceable, CopyEvidence, DeleteNever, nil}
	NameBinding        = &Kind{"name_index", "names/*/index", "BBNM", Register, CopyEvidence, DeleteNever, nil}
	FormerName         = &Kind{"name_marker", "names/*/former-*", "BBNM", Immutable, CopyEvidence, DeleteWithTenant, nil}
	NameMarker         = &Kind{"name_marker", "names/*/deleted-*", "BBNM", Immutable, CopyCaches, DeleteAnytime, []string{"names/*/expired-*"}}
	NameHolder         = &Kind{"name_holder", "name-holders/*", "BBNM", Replaceable, CopyEvidence, DeleteNever, nil}
	ReservedName       = &Kind{"reserved_name", "reserved-names/*", "BBNM", Immutable, CopyEvidence, DeleteWithTenant, nil}
	ForkEntry          = &Kind{"fork_entry", "forks/*/*/*", "BBNM", Immutable, CopyEvidence, DeleteWithTenant, []string{"forks/*/*/*/*"}}
	DormantEntry       = &Kind{"dormant_entry", "dormant/*/*", "", Immutable, CopyEvidence, DeleteAnytime, nil}
	NodeRecord         = &Kind{"node_index", "nodes/*/index", "", Register, CopyEvidence, DeleteWithCluster, nil}
	Attempt            = &Kind{"attempt_record", "attempts/*", "BBAT", Immutable, CopyEvidence, DeleteAged, nil}
	Watermarks         = &Kind{"watermark_record", "source-watermarks/*", "BBWM", Replaceable, CopyEvidence, DeleteAged, nil}
	SourceCopy         = &Kind{"copy_record", "source-copies/*", "", Replaceable, NotCopied, DeleteAnytime | DeleteAged, nil}
	AgentTokens        = &Kind{"agent_tokens", "agent-tokens", "BBAG", Register, CopyEvidence, DeleteNever, nil}
	MirrorPurgeNotice  = &Kind{"purge_notice", "purges/*", "", Immutable, CopyEvidence, DeleteAged, nil}
	NodePurgeNotice    = &Kind{"purge_notice", "node-purges/*/*", "", Immutable, CopyEvidence, DeleteAnytime, nil}
	UsageCheckpoint    = &Kind{"usage_checkpoint", "usage-checkpoints/*/*", "BBAU", Immutable, CopyData, DeleteMergedOrExpired, nil}
	UsageSummary       = &Kind{"usage_summary", "usage-summaries/*/*", "BBAU", Immutable, CopyData, DeleteMergedOrExpired, nil}
	VerificationRecord = &Kind{"verification_record", "verifications/*/*", "BBAU", Immutable, CopyData, DeleteMergedOrExpired, nil}
	AuditObject        = &Kind{"audit_object", "audit/*/*", "BBAU", Immutable, CopyData, DeleteMergedOrExpired, nil}
	LogInventory       = &Kind{"log_inventory", "log-inventories/*", "", Register, NotCopied, DeleteWithCluster, nil}
	StopMarker         = &Kind{"stop_marker", "writer-stops/*", "", Replaceable, CopyEvidence, DeleteWithCluster, nil}
	MoveMarker         = &Kind{"move_marker", "store-moves/*/*", "", Replaceable, NotCopied, DeleteWithCluster, nil}
	MirrorBranch       = &Kind{"mirror_branch", "mirror-branches/*/*", "BBRG", Immutable, CopyData, DeleteUnreferenced | DeleteWithTenant, nil}
	MirrorIndex        = &Kind{"mirror_index", "mirror-streams/*/*/index", "BBMI", Register, NotCopied, DeleteWithCluster | DeleteLeftover, nil}
	MirrorData         = &Kind{"mirror_data", "mirror-streams/*/*/data/*", "BBLK", Immutable, NotCopied, DeleteUnreferenced | DeleteWithCluster | DeleteLeftover, nil}
	RecoveryLeftovers  = &Kind{"recovery_leftovers", "recovery-leftovers/*", "BBRL", Replaceable, CopyEvidence, DeleteLeftover, nil}
	ClusterRecord      = &Kind{"cluster_record", "cluster", "", Register, NotCopied, DeleteNever, nil}
	ClusterAnchor      = &Kind{"cluster_anchor", "cluster-anchor.*", "", Immutable, NotCopied, DeleteNever, nil}
	Probe              = &Kind{"probe", "probes/*", "", Replaceable, NotCopied, DeleteAnytime | DeleteAged, nil}
)

// Kinds lists every kind. Of two whose patterns match a key, the narrower one is first.
var Kinds = []*Kind{
	Segment, Snapshot, Archive, Pack, StreamSegment, Manifest, StreamIndex, TimeRecord,
	TimeFallback, TimeWitness, FallbackBound, VersionBound, ManifestWitness, OwnershipMarker, AbandonmentMarker,
	CollectionMarker, NameBinding, FormerName, NameMarker, NameHolder, ReservedName, ForkEntry,
	NodeRecord, Attempt, StopMarker, MoveMarker, MirrorBranch, MirrorIndex, MirrorData, ClusterRecord, ClusterAnchor, Probe,
	MirrorPurgeNotice, NodePurgeNotice, RecoveryLeftovers, DormantEntry, Watermarks, SourceCopy, AgentTokens, AuditObject,
	UsageCheckpoint, UsageSummary, VerificationRecord, LogInventory,
}
