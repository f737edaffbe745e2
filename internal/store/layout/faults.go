package layout

// FaultRule is what follows if the store loses every object of a kind, or returns each to an earlier content,
// while the nodes keep running and the other kinds are intact.
type FaultRule int

const (
	// Rewritten objects are written again by a running node or mirror that holds their content.
	Rewritten FaultRule = iota + 1
	// Reported objects hold data, so a reader that needs one fails or names it.
	Reported
	// Tolerated objects confirm, locate or tidy others. No commit, restore of a txid or revocation needs one,
	// but without it a listing, a cleanup or the resolution of a timestamp may be incomplete.
	Tolerated
)

// FaultRules has the rules of one kind. Rollback is zero for Immutable content, which has no earlier version.
type FaultRules struct{ Loss, Rollback FaultRule }

// RulesByKind has an entry for each of Kinds. A scenario in test/lifecycle applies the faults to those that its cluster writes.
var RulesByKind = map[*Kind]FaultRules{
	Manifest:      {Rewritten, Rewritten},
	StreamIndex:   {Rewritten, Rewritten},
	NameBinding:   {Rewritten, Rewritten},
	NodeRecord:    {Rewritten, Rewritten},
	AgentTokens:   {Rewritten, Rewritten},
	ClusterRecord: {Rewritten, Rewritten},
	MirrorIndex:   {Rewritten, Rewritten},
	ClusterAnchor: {Loss: Rewritten},

	Segment:            {Loss: Reported},
	Snapshot:           {Loss: Reported},
	Archive:            {Loss: Reported},
	Pack:               {Loss: Reported},
	StreamSegment:      {Loss: Reported},
	AuditObject:        {Loss: Reported},
	UsageCheckpoint:    {Loss: Reported},
	UsageSummary:       {Loss: Reported},
	VerificationRecord: {Loss: Reported},
	MirrorBranch:       {Loss: Reported},
	MirrorData:         {Loss: Reported},

	ManifestWitness:   {Tolerated, Tolerated},
	VersionBound:      {Tolerated, Tolerated},
	FallbackBound:     {Tolerated, Tolerated},
	NameHolder:        {Tolerated, Tolerated},
	CollectionMarker:  {Tolerated, Tolerated},
	TimeRecord:        {Tolerated, Tolerated},
	TimeFallback:      {Tolerated, Tolerated},
	TimeWitness:       {Tolerated, Tolerated},
	Watermarks:        {Tolerated, Tolerated},
	SourceCopy:        {Tolerated, Tolerated},
	StopMarker:        {Tolerated, Tolerated},
	MoveMarker:        {Tolerated, Tolerated},
	RecoveryLeftovers: {Tolerated, Tolerated},
	LogInventory:      {Tolerated, Tolerated},
	Probe:             {Tolerated, Tolerated},
	OwnershipMarker:   {Loss: Tolerated},
	AbandonmentMarker: {Loss: Tolerated},
	FormerName:        {Loss: Tolerated},
	NameMarker:        {Loss: Tolerated},
	ReservedName:      {Loss: Tolerated},
	ForkEntry:         {Loss: Tolerated},
	DormantEntry:      {Loss: Tolerated},
	Attempt:           {Loss: Tolerated},
	MirrorPurgeNotice: {Loss: Tolerated},
	NodePurgeNotice:   {Loss: Tolerated},
}
