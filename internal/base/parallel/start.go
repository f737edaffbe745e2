package parallel

// Start runs call in a new goroutine. The function that it returns waits for the result, and may be called repeatedly.
func Start[Result any](call func() (Result, error)) func() (Result, error) {
	var result Result
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer RecoverPanic(&err)
		result, err = call()
	}()
	return func() (Result, error) {
		<-done
		return result, err
	}
}
