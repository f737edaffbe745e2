.PHONY: bench-restore
bench-restore: ## Benchmark snapshot, segment upload, replay and restore (about 4 GB of disk)
	go test -p 1 -run '^$$' -bench . -benchtime 1x -count 3 ./internal/store/segmentstore ./internal/backup/restore
