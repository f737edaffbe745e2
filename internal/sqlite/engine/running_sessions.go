package engine

// CountRunningSessions returns the number of sessions with a call in progress.
func (d *Database) CountRunningSessions() (count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for session := range d.sessions {
		if session.mutex.IsLocked() {
			count++
		}
	}
	return count
}
