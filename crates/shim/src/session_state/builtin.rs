//! Calls built-in SQL functions without an executor, which would read catalogs.

use crate::postgres::sys::{self, Datum, FmgrInfo, FunctionCallInfoBaseData, Oid, ReturnSetInfo};

/// It is allocated in the current memory context.
pub struct BuiltinCall(*mut FunctionCallInfoBaseData);

impl BuiltinCall {
    /// # Safety
    /// `function` is built in, and `argument` is its only argument, if it has any.
    pub unsafe fn new(function: Oid, argument: Option<Datum>) -> Self {
        // SAFETY: the structures have these sizes, and zero is valid for the other fields.
        unsafe {
            let info = sys::palloc0(sys::FUNCTION_INFO_SIZE).cast();
            sys::fmgr_info(function, info);
            let call: *mut FunctionCallInfoBaseData = sys::palloc0(sys::FUNCTION_CALL_SIZE).cast();
            FunctionCallInfoBaseData::flinfo.write_value(call, info);
            FunctionCallInfoBaseData::nargs.write_value(call, argument.is_some().into());
            call.byte_add(sys::FIRST_ARGUMENT_OFFSET).cast::<Datum>().write(argument.unwrap_or_default());
            Self(call)
        }
    }

    /// The result is meaningless if the function returns null.
    pub fn invoke_function(&self) -> Datum {
        // SAFETY: `new` has initialized the call.
        unsafe {
            let function = FmgrInfo::fn_addr.read_value(FunctionCallInfoBaseData::flinfo.read_value(self.0));
            function.expect("a function has an address")(self.0)
        }
    }

    /// # Safety
    /// The function returns a set, with one value for each call.
    pub unsafe fn iterate_results(self) -> impl Iterator<Item = Datum> {
        // SAFETY: a node starts with its tag, and such a function uses only these fields.
        unsafe {
            let result: *mut ReturnSetInfo = sys::palloc0(sys::RETURN_SET_INFO_SIZE).cast();
            result.cast::<sys::NodeTag>().write(sys::T_ReturnSetInfo);
            ReturnSetInfo::econtext.write_value(result, sys::CreateStandaloneExprContext());
            FunctionCallInfoBaseData::resultinfo.write_value(self.0, result.cast());
            std::iter::repeat_with(move || self.invoke_function())
                .take_while(move |_| ReturnSetInfo::isDone.read_value(result) != sys::ExprEndResult)
        }
    }
}
