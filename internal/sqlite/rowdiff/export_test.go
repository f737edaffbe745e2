package rowdiff

// WithOnlyScans returns options that find the row of a changed overflow page only by a scan of the tables.
func (o Options) WithOnlyScans() Options {
	o.onlyScans = true
	return o
}
