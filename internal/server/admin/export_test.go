package admin

const (
	MaxWorstTenants = maxWorstTenants
	ForkMethod      = forkMethod
)

var (
	ForkForPeer          = (*Handler).forkForPeer
	GetStatusAfterChange = (*Handler).getStatusAfterChange
)
