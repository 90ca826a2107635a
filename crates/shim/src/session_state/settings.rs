//! A session's settings: those that it has set, its role's and database's defaults, and its placeholders.

use std::ffi::{CStr, CString, c_int};
use std::ops::RangeInclusive;
use std::ptr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize};
use std::sync::{Mutex, OnceLock};

use branchline_session_protocol::{Setting, StateChange, UncommittedSetting};

use crate::errors::{INVALID_AUTHORIZATION, raise_error};
use crate::history::last_batch;
use crate::postgres::sys::{self, GucSource, config_generic, dlist_node};
use crate::postgres::{HashTable, borrow_text};

/// The sources of `ALTER ROLE` and `ALTER DATABASE`.
const DEFAULT_SOURCES: RangeInclusive<GucSource> = sys::PGC_S_GLOBAL..=sys::PGC_S_DATABASE_USER;
const SESSION_SOURCES: RangeInclusive<GucSource> = sys::PGC_S_SESSION..=sys::PGC_S_SESSION;
/// These last for one transaction, or are commands, whatever source they show.
const EXCLUDED_NAMES: &[&CStr] = &[MODE_NAMES[0], MODE_NAMES[1], MODE_NAMES[2], c"seed", c"branchline.run_task"];
const MODE_NAMES: [&CStr; 3] = [c"transaction_isolation", c"transaction_read_only", c"transaction_deferrable"];
/// Carries the state of `last_batch` among the settings. To a gateway, and to a server of 0.2.0, it is a placeholder.
const BATCH_HASH_NAME: &CStr = c"branchline_history.batch_hash";

static SETTINGS: HashTable = HashTable::new(c"GUC hash table");
/// The head of PostgreSQL's circular list of settings with a non-default source.
static LIST_HEAD: AtomicPtr<dlist_node> = AtomicPtr::new(ptr::null_mut());
/// The size of `SETTINGS` when the placeholders were last listed.
static LISTED_SETTING_COUNT: AtomicUsize = AtomicUsize::new(0);
/// What the configuration files and the command line had set at the login, before the defaults replaced it.
static SERVER_SETTINGS: OnceLock<Vec<Setting>> = OnceLock::new();
static IS_FIRST_REPORT: AtomicBool = AtomicBool::new(true);
static RESTORED_DEFAULTS: Mutex<Option<Vec<Setting>>> = Mutex::new(None);

pub fn initialize_postmaster() {
    SETTINGS.locate_nested_table();
    // The head is private to PostgreSQL. It is the one node of the list that is not inside a setting.
    let settings = list_all_settings();
    let mut node = get_node(find_setting(c"data_directory", false));
    while settings.contains(&node.wrapping_byte_sub(sys::NONDEFAULT_LINK_OFFSET).cast()) {
        // SAFETY: the postmaster has set `data_directory`, so its node is in the list.
        node = unsafe { dlist_node::next.read_value(node) };
    }
    LIST_HEAD.store(node, Relaxed);
}

fn list_all_settings() -> Vec<*mut config_generic> {
    // SAFETY: an entry is a pointer to the name, and then a pointer to the setting.
    SETTINGS.list_entries::<[*mut config_generic; 2]>().into_iter().map(|entry| unsafe { (*entry)[1] }).collect()
}

/// Returns null if the setting does not exist, and cannot or must not be created as a placeholder.
fn find_setting(name: &CStr, should_create: bool) -> *mut config_generic {
    // SAFETY: the function copies the name.
    unsafe { sys::find_option(name.as_ptr(), should_create, true, sys::ERROR) }
}

fn get_node(setting: *mut config_generic) -> *mut dlist_node {
    setting.wrapping_byte_add(sys::NONDEFAULT_LINK_OFFSET).cast()
}

/// `setting` is null or live. Null counts as a placeholder, because setting its value creates one.
fn is_placeholder(setting: *mut config_generic) -> bool {
    // SAFETY: the setting is live.
    setting.is_null() || unsafe { config_generic::flags.read_value(setting) } & sys::GUC_CUSTOM_PLACEHOLDER != 0
}

/// Returns the settings whose current value has one of `sources`, in the order in which they can be restored.
fn list_settings(sources: RangeInclusive<GucSource>) -> Vec<Setting> {
    let mut settings = Vec::new();
    // SAFETY: the setting is live.
    visit_settings(sources, |setting| settings.extend(unsafe { read_setting(setting) }));
    settings.sort_unstable_by(|first, second| get_sort_key(first).cmp(&get_sort_key(second)));
    settings
}

/// Every commit calls this with cold caches, and following the list would take one cache miss after another. Checking
/// the links against the last walk lets the misses overlap.
fn visit_settings(sources: RangeInclusive<GucSource>, visit_setting: impl FnMut(*mut config_generic)) {
    /// Begins and ends with the head.
    static LAST_WALK: Mutex<Vec<usize>> = Mutex::new(Vec::new());
    let head = LIST_HEAD.load(Relaxed);
    let mut walk = LAST_WALK.lock().expect("a panic aborts");
    // SAFETY: the list is circular, and each of its other nodes is inside a live setting. The check stops at the first
    // link that differs, so it reads only nodes that are in the list.
    unsafe {
        let get_next_node = |node: *mut dlist_node| dlist_node::next.read_value(node);
        if walk.is_empty()
            || !walk.windows(2).all(|link| get_next_node(ptr::with_exposed_provenance_mut(link[0])).addr() == link[1])
        {
            let nodes =
                std::iter::successors(Some(head), |&node| Some(get_next_node(node)).filter(|&next| next != head));
            *walk = nodes.chain([head]).map(|node| node.expose_provenance()).collect();
        }
        (walk[1..walk.len() - 1].iter())
            .map(|&node| ptr::with_exposed_provenance_mut(node - sys::NONDEFAULT_LINK_OFFSET))
            .filter(|&setting| sources.contains(&config_generic::source.read_value(setting)))
            .for_each(visit_setting);
    }
}

/// `session_authorization` resets `role`, and either can remove a privilege that another value needs.
fn get_sort_key(setting: &Setting) -> (Option<usize>, &CStr) {
    ([c"session_authorization", c"role"].iter().position(|name| **name == *setting.name), &setting.name)
}

/// # Safety
/// `setting` is live.
unsafe fn read_setting(setting: *mut config_generic) -> Option<Setting> {
    // SAFETY: the type tells the structure, and the text is copied before the next call.
    unsafe {
        let name = Some(CStr::from_ptr(config_generic::name.read_value(setting)));
        let name = name.filter(|name| !EXCLUDED_NAMES.contains(name))?;
        let value = if config_generic::vartype.read_value(setting) == sys::PGC_REAL {
            // `GetConfigOption` would round it to six digits.
            format!("{:e}", *sys::config_real::variable.read_value(setting.cast())).into_bytes()
        } else {
            borrow_text(sys::GetConfigOption(name.as_ptr(), true, false)).to_vec()
        };
        Some(Setting {
            name: name.into(),
            value: CString::new(value).expect("a value has no NUL"),
            source: config_generic::source.read_value(setting),
            context: config_generic::scontext.read_value(setting),
            role: config_generic::srole.read_value(setting),
            is_placeholder: is_placeholder(setting),
            named_role: match name.to_bytes() {
                b"role" => Some(sys::GetCurrentRoleId()).filter(|&role| role != 0),
                b"session_authorization" => Some(sys::GetSessionUserId()),
                _ => None,
            }
            .map(|role| (role, super::find_branch())),
        })
    }
}

pub fn list_session_settings() -> Vec<Setting> {
    encode_batch_hash().into_iter().chain(list_settings(SESSION_SOURCES)).collect()
}

/// Returns the session's settings as a rollback would leave them, or `None` if the open transaction has replaced the
/// value of one.
pub fn list_committed_settings() -> Option<Vec<Setting>> {
    let mut settings = list_session_settings();
    for setting in list_all_settings() {
        // SAFETY: the setting and its stack are live. Each entry of the stack has the source of the value before it.
        unsafe {
            let convert_link = |entry: *mut sys::GucStack| (!entry.is_null()).then_some(entry);
            let top = convert_link(config_generic::stack.read_value(setting));
            let find_previous = |entry: &*mut sys::GucStack| {
                convert_link(entry.byte_add(sys::SETTING_PREVIOUS_OFFSET).cast::<*mut sys::GucStack>().read())
            };
            let Some(oldest_entry) = std::iter::successors(top, find_previous).last() else { continue };
            let committed_source = oldest_entry.byte_add(sys::SETTING_SOURCE_OFFSET).cast::<GucSource>().read();
            let name = CStr::from_ptr(config_generic::name.read_value(setting));
            if committed_source == sys::PGC_S_SESSION && !EXCLUDED_NAMES.contains(&name) {
                return None;
            }
            settings.retain(|found| *found.name != *name);
        }
    }
    Some(settings)
}

/// Returns `None` if the transaction has set the seed, has set a value after a savepoint, or has used both `SET` and
/// `SET LOCAL` for one setting.
pub fn list_uncommitted_settings() -> Option<Vec<UncommittedSetting>> {
    let mut settings = Vec::new();
    for setting in list_all_settings() {
        // SAFETY: the setting is live, and has a stack only if the transaction has changed it.
        unsafe {
            let stack = config_generic::stack.read_value(setting);
            if stack.is_null() {
                continue;
            }
            if setting == find_setting(c"seed", false) {
                return None;
            }
            let level = stack.byte_add(sys::SETTING_LEVEL_OFFSET).cast::<c_int>().read();
            let state = stack.byte_add(sys::SETTING_STATE_OFFSET).cast::<sys::GucStackState>().read();
            if level != 1 {
                return None;
            }
            let Some(setting) = read_setting(setting) else { continue };
            if !matches!(state, sys::GUC_SET | sys::GUC_LOCAL) {
                return None;
            }
            settings.push(UncommittedSetting { setting, is_local: state == sys::GUC_LOCAL });
        }
    }
    settings.sort_unstable_by(|first, second| get_sort_key(&first.setting).cmp(&get_sort_key(&second.setting)));
    Some(settings)
}

/// Returns those of `MODE_NAMES` that the open transaction has set.
pub fn list_assigned_modes() -> Vec<CString> {
    // SAFETY: a built-in setting lives as long as the process.
    let has_stack = |name: &&CStr| !unsafe { config_generic::stack.read_value(find_setting(name, false)) }.is_null();
    MODE_NAMES.into_iter().filter(has_stack).map(CString::from).collect()
}

/// Tells whether a subtransaction has set the access mode, which its end restores.
pub fn has_nested_access_mode() -> bool {
    // SAFETY: a built-in setting lives as long as the process, and has a stack only if the transaction has changed it.
    unsafe {
        let stack = config_generic::stack.read_value(find_setting(c"transaction_read_only", false));
        !stack.is_null() && stack.byte_add(sys::SETTING_LEVEL_OFFSET).cast::<c_int>().read() > 1
    }
}

/// Makes a failure of the transaction restore the current value of each setting in `names`.
pub fn save_modes(names: &[CString]) {
    for name in names.iter().map(|name| name.as_ptr()) {
        // SAFETY: a transaction is open, and the function copies the value.
        unsafe {
            let value = sys::GetConfigOption(name, false, false);
            sys::SetConfigOption(name, value, sys::PGC_SUSET, sys::PGC_S_SESSION);
        }
    }
}

pub fn restore_uncommitted_settings(settings: &[UncommittedSetting]) {
    for UncommittedSetting { setting, is_local } in settings {
        // Any other source results from `RESET`.
        let value = (setting.source == sys::PGC_S_SESSION).then_some(&*setting.value);
        let action = if *is_local { sys::GUC_ACTION_LOCAL } else { sys::GUC_ACTION_SET };
        assign_value_with(setting, value, sys::PGC_S_SESSION, action);
    }
}

pub fn record_server_settings() {
    SERVER_SETTINGS.get_or_init(|| list_settings(sys::PGC_S_DEFAULT..=sys::PGC_S_ARGV));
}

pub fn read_settings(should_include_values: bool) -> impl Iterator<Item = StateChange> {
    // Only the first report precedes every `SET`, which would hide a default's value.
    let defaults = IS_FIRST_REPORT.swap(false, Relaxed).then(|| list_settings(DEFAULT_SOURCES));
    let defaults = defaults.or_else(|| RESTORED_DEFAULTS.lock().expect("a panic aborts").take());
    let setting_count = SETTINGS.count_entries();
    let placeholders = (LISTED_SETTING_COUNT.swap(setting_count, Relaxed) != setting_count).then(list_placeholders);
    let settings = should_include_values.then(|| StateChange::Settings(list_session_settings()));
    [defaults.map(StateChange::Defaults), placeholders.map(StateChange::Placeholders), settings].into_iter().flatten()
}

fn encode_batch_hash() -> Option<Setting> {
    let hash = Some(last_batch::get_previous_hash()).filter(|hash| *hash != 0)?;
    Some(Setting {
        name: BATCH_HASH_NAME.into(),
        value: CString::new(hash.to_string()).expect("a number has no NUL"),
        source: sys::PGC_S_SESSION,
        context: sys::PGC_USERSET,
        role: 0,
        is_placeholder: true,
        named_role: None,
    })
}

fn list_placeholders() -> Vec<CString> {
    let placeholders = list_all_settings().into_iter().filter(|&setting| is_placeholder(setting));
    // SAFETY: the settings are live.
    let read_name =
        |setting: *mut config_generic| unsafe { CStr::from_ptr(config_generic::name.read_value(setting)) }.into();
    let mut names: Vec<CString> = placeholders.map(read_name).collect();
    names.sort_unstable();
    names
}

fn assign_value(setting: &Setting, value: Option<&CStr>, source: GucSource) {
    assign_value_with(setting, value, source, sys::GUC_ACTION_SET);
}

/// Returns the current name of the role that `setting` selects. Across branches, a role is matched by its name.
fn find_role_name<'a>(setting: &Setting, value: &'a CStr) -> &'a CStr {
    let Some((role, branch)) = setting.named_role else { return value };
    // SAFETY: a transaction is open, and the name is null or lives as long as the statement.
    let name = unsafe { sys::GetUserNameFromId(role, true).as_ref().map(|name| CStr::from_ptr(name)) };
    match (name, branch == super::find_branch()) {
        (Some(name), true) => name,
        (name, false) if name.is_none_or(|name| name == value) => value,
        _ => {
            let message = format!("the session's role {value:?} does not exist, or its name is now another role's");
            raise_error(sys::ERROR, INVALID_AUTHORIZATION, message)
        }
    }
}

/// Sets `setting` to `value`, or resets it. The previous backend has checked the privilege, unless it had a placeholder.
/// For a placeholder here, the check follows when its library is loaded.
fn assign_value_with(setting: &Setting, value: Option<&CStr>, source: GucSource, action: sys::GucAction) {
    let needs_check = setting.is_placeholder || is_placeholder(find_setting(&setting.name, false));
    let context = if needs_check { setting.context } else { sys::PGC_SUSET };
    let name = setting.name.as_ptr();
    let value = value.map_or(ptr::null(), |value| find_role_name(setting, value).as_ptr());
    // SAFETY: a transaction is open, and the function copies the strings.
    unsafe { sys::set_config_option_ext(name, value, context, source, setting.role, action, true, sys::ERROR, false) };
}

/// Replaces the defaults that this backend's login has applied. The session has set nothing yet.
pub fn restore_defaults(defaults: &[Setting]) {
    list_settings(DEFAULT_SOURCES).iter().rev().for_each(remove_default);
    defaults.iter().for_each(|default| assign_value(default, Some(&default.value), default.source));
    *RESTORED_DEFAULTS.lock().expect("a panic aborts") = Some(defaults.to_vec());
}

fn remove_default(default: &Setting) {
    let setting = find_setting(&default.name, false);
    // SAFETY: the setting is in the list, which it must leave with the default source. PostgreSQL takes the same steps
    // for a line that was removed from a configuration file.
    unsafe {
        let previous_node = dlist_node::prev.read_value(get_node(setting));
        let next_node = dlist_node::next.read_value(get_node(setting));
        dlist_node::next.write_value(previous_node, next_node);
        dlist_node::prev.write_value(next_node, previous_node);
        config_generic::source.write_value(setting, sys::PGC_S_DEFAULT);
        config_generic::reset_source.write_value(setting, sys::PGC_S_DEFAULT);
    }
    assign_value(default, None, sys::PGC_S_DEFAULT);
    match SERVER_SETTINGS.get().into_iter().flatten().find(|found| found.name == default.name) {
        Some(found) => assign_value(found, Some(&found.value), found.source),
        None if is_placeholder(setting) => {
            let name = default.name.as_ptr();
            // SAFETY: the key is a pointer to the name, and no list has the setting any more.
            unsafe {
                sys::hash_search(SETTINGS.get_table(), (&raw const name).cast(), sys::HASH_REMOVE, ptr::null_mut())
            };
            LISTED_SETTING_COUNT.store(0, Relaxed);
        }
        None => {}
    }
}

pub fn restore_placeholders(names: &[CString]) {
    for name in names {
        find_setting(name, true);
    }
}

pub fn restore_settings(settings: &[Setting]) {
    let (hashes, settings): (Vec<_>, Vec<_>) = settings.iter().partition(|setting| *setting.name == *BATCH_HASH_NAME);
    last_batch::restore_previous_hash(
        hashes.first().and_then(|hash| hash.value.to_str().ok()?.parse().ok()).unwrap_or(0),
    );
    list_settings(SESSION_SOURCES).iter().rev().for_each(|setting| assign_value(setting, None, setting.source));
    settings.iter().for_each(|setting| assign_value(setting, Some(&setting.value), setting.source));
    // `session_authorization` has just set `role` to `none`, which the session has reset since.
    if let Some(last_setting) = settings.last().filter(|setting| *setting.name == *c"session_authorization") {
        assign_value(&Setting { name: c"role".into(), ..(*last_setting).clone() }, None, last_setting.source);
    }
}
