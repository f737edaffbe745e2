package gateway

const MaxTenantAdminRequests = maxTenantAdminRequests

func (l *Limits) SetAuditRate(perSecond, burst int) {
	l.auditRates = NewRateTable[auditRateKey](perSecond, burst)
}
