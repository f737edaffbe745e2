.PHONY: test-stream-faults bench-stream

test-stream-faults: ## Run the stream writer, reader and racing sealers under store faults on 3,000 seeds
	BILBERRY_STREAM_SEEDS=3000 go test ./internal/log/stream -count=1 -timeout 1h -run TestSeededFaults

bench-stream: ## Measure the rate at which one node ships transactions
	go test ./internal/log/stream -run NONE -bench Shipping -benchtime 1000000x -cpu 2 -count 3
