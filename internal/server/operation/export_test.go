package operation

import "bilberry.dev/bilberry/internal/base/adminapi"

const OperationsPath = operationsPath

func (r *Runner) GetState(id string) adminapi.Operation {
	return r.operations.findOperation(id).getState()
}
