package api

import (
	"fmt"
	"io"
	"mime"
	"strconv"
	"strings"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
)

// exportChunkBytes is a multiple of every page size.
const exportChunkBytes = 1 << 20

// limitOperations counts serve as an operation. With call.reserve, each attempt
// that ends in failure.NotOwner would keep its reservation until the call ends.
func (h *Handler) limitOperations(serve tenantHandler) tenantHandler {
	return func(c *call, tenant Tenant) error {
		reserved, err := h.limits.operations.reserve(c.getScope(), 1)
		if err != nil {
			return err
		}
		defer reserved.release()
		return serve(c, tenant)
	}
}

func (h *Handler) serveExport(c *call, tenant Tenant) error {
	details := auditDetails{"tenant_id": tenant.ID()}
	return h.auditLog.runAudited(c, details, func() error {
		view, err := tenant.Export(c.getContext())
		if err != nil {
			return err
		}
		defer func() { _ = view.Close() }()
		details["txid"] = view.Position().Txid
		return c.writePages(view)
	})
}

// writePages withholds the last chunk unless the pages sum to the database
// checksum, so that a client never receives a complete but wrong file.
func (c *call) writePages(source chain.PageSource) error {
	position, pageSize := source.Position(), source.PageSize()
	size := int64(position.PageCount) * int64(pageSize)
	buffer := make([]byte, min(size, exportChunkBytes))
	var checksum chain.Checksum
	for pageNumber, remaining := uint32(1), size; remaining > 0; {
		chunk := buffer[:min(remaining, exportChunkBytes)]
		if err := source.ReadPages(c.getContext(), pageNumber, chunk); err != nil {
			return err
		}
		checksum = checksum.Add(chain.SumPages(pageNumber, chunk, pageSize))
		pageNumber += uint32(len(chunk) / pageSize)
		if remaining -= int64(len(chunk)); remaining == 0 && checksum != position.Checksum {
			return fmt.Errorf("the pages of txid %d have checksum %s, expected %s", position.Txid, checksum, position.Checksum)
		}
		if c.writer.statusCode == 0 {
			c.setDatabaseHeaders(position, size)
		}
		if _, err := c.writer.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

func (h *Handler) serveDownload(c *call, tenant Tenant) error {
	point, err := c.getPointParameter()
	if err != nil {
		return err
	}
	details := auditDetails{"tenant_id": tenant.ID(), "point": point.String()}
	return h.auditLog.runAudited(c, details, func() error {
		file, position, err := tenant.RestoreToFile(c.getContext(), point)
		if err != nil {
			return h.explainPointError(c.getContext(), c, point, err)
		}
		defer func() { _ = file.Close() }()
		details["txid"] = position.Txid
		return c.writeRestoredFile(file, position)
	})
}

func (c *call) writeRestoredFile(file vfs.File, position chain.Position) error {
	size, err := file.Size()
	if err != nil {
		return err
	}
	c.setDatabaseHeaders(position, size)
	_, err = io.CopyBuffer(&c.writer, io.NewSectionReader(file, 0, size), make([]byte, exportChunkBytes))
	return err
}

func (c *call) setDatabaseHeaders(position chain.Position, size int64) {
	header := c.writer.Header()
	fileName := fmt.Sprintf("%s-%d.db", strings.Replace(c.tenantName, "id:", "id-", 1), position.Txid)
	header.Set("Content-Type", adminapi.SQLiteMediaType)
	header.Set("Content-Length", strconv.FormatInt(size, 10))
	header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": fileName}))
	header.Set("Cache-Control", "no-store")
	header.Set(adminapi.TxidHeader, strconv.FormatUint(uint64(position.Txid), 10))
	header.Set(adminapi.TimestampHeader, position.Time.String())
	header.Set(adminapi.ChecksumHeader, position.Checksum.String())
}
